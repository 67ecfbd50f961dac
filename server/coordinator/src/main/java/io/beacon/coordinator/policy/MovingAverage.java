package io.beacon.coordinator.policy;

/** An exponential moving average of samples of unequal length, with a time constant of 100 ms. */
final class MovingAverage {
    private static final double TIME_CONSTANT_NANOS = 100e6;

    private double value;

    void addSample(double sample, long intervalNanos) {
        value += (sample - value) * intervalNanos / (intervalNanos + TIME_CONSTANT_NANOS);
    }

    double getValue() {
        return value;
    }
}
