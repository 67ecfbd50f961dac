package io.beacon.microbenchmarks;

import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.State;

/** The JMH mode and JVM options of every benchmark. An invocation changes its book, so each is timed by itself. */
@State(Scope.Thread)
@BenchmarkMode(Mode.SingleShotTime)
@Fork(
        value = 3,
        jvmArgs = {
            "-Xms4g",
            "-Xmx4g",
            "-XX:MaxDirectMemorySize=8g",
            "-XX:+UseParallelGC",
            // As for nodes and the beacon command.
            "-XX:CompileCommand=quiet",
            "-XX:CompileCommand=dontinline,io.beacon.matching.*::*OutOfLine",
            // Only exchange-core allocates, and it would otherwise pay for the first touch of the heap.
            "-XX:+AlwaysPreTouch",
            "-XX:+UseTransparentHugePages"
        })
public abstract class SingleShotBenchmark {}
