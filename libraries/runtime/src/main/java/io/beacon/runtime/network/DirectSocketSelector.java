package io.beacon.runtime.network;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import org.jspecify.annotations.Nullable;

/** Netty's selector, except that it delivers a channel's events to its {@link DirectSocket}, if it has one. */
public final class DirectSocketSelector implements IoHandler {
    private final IoHandler selector;
    private @Nullable DirectSocket nextSocket;

    public DirectSocketSelector(IoHandler selector) {
        this.selector = selector;
    }

    /** Applies to the next registration. */
    public void setNextSocket(@Nullable DirectSocket socket) {
        nextSocket = socket;
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        DirectSocket socket = nextSocket;
        nextSocket = null;
        return selector.register(socket != null && socket.replacesHandle(handle) ? socket : handle);
    }

    @Override
    public void initialize() {
        selector.initialize();
    }

    @Override
    public int run(IoHandlerContext context) {
        return selector.run(context);
    }

    @Override
    public void prepareToDestroy() {
        selector.prepareToDestroy();
    }

    @Override
    public void destroy() {
        selector.destroy();
    }

    @Override
    public void wakeup() {
        selector.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return selector.isCompatible(handleType);
    }
}
