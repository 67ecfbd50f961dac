package io.beacon.bench.distributed;

/**
 * What the generator processes of a run need besides the scenario file and the cluster file.
 *
 * @param onGatewayMachines whether the processes run on the gateways' machines and send their records at the end.
 *     Otherwise they run on the bench process's machine and write to its output directory.
 */
public record RunParameters(
        long seed, double loadScale, int firstSessionId, int processCount, boolean onGatewayMachines) {}
