package io.beacon.coordinator.policy;

/** An exponential moving average of samples of unequal length. */
final class MovingAverage {
    private final double timeConstantNanos;
    private double value;

    MovingAverage(long timeConstantMillis) {
        timeConstantNanos = timeConstantMillis * 1e6;
    }

    void addSample(double sample, long intervalNanos) {
        value += (sample - value) * intervalNanos / (intervalNanos + timeConstantNanos);
    }

    /** Follows a rise at once, and a fall with the time constant. */
    void addPeakSample(double sample, long intervalNanos) {
        addSample(sample, intervalNanos);
        value = Math.max(value, sample);
    }

    void setValue(double newValue) {
        value = newValue;
    }

    double getValue() {
        return value;
    }
}
