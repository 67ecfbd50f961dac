package io.beacon.bench.fault;

import io.beacon.cluster.Member;
import io.beacon.runtime.NettyEnvironment;
import io.beacon.runtime.disk.Disk;

/** Subjects one node's links and disk to what the harness writes into a {@link FaultControlFile}. */
public final class NodeFaultHooks {
    private final FaultControlFile control;
    private final int selfIndex;

    public NodeFaultHooks(FaultControlFile control, Member self) {
        this.control = control;
        selfIndex = control.findMemberIndex(self.getInternalAddress());
        control.confirmDelaySupport();
    }

    /** Applies to the connections that environment opens from now on. */
    public void initializeEnvironment(NettyEnvironment environment) {
        long roundTripNanos = control.getBaseRoundTripNanos();
        if (roundTripNanos > 0) {
            environment.treatLoopbackAsRemote(roundTripNanos);
        }
        environment.setOutgoingChannelInitializer((address, channel) -> {
            int peerIndex = control.findMemberIndex(address);
            if (peerIndex >= 0) {
                channel.pipeline()
                        .addFirst(new LinkDelayHandler(
                                environment,
                                () -> (peerIndex == selfIndex ? 0 : roundTripNanos)
                                        + control.getLinkDelayNanos(selfIndex, peerIndex)))
                        .addFirst(new NetworkCutHandler(
                                environment,
                                channel,
                                () -> control.isCut(selfIndex, peerIndex),
                                () -> control.isCut(peerIndex, selfIndex)));
            }
        });
    }

    public Disk wrapDisk(Disk disk) {
        return new SlowDisk(disk, () -> control.getSyncDelayNanos(selfIndex));
    }
}
