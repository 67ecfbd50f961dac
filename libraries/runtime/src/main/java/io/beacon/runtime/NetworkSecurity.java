package io.beacon.runtime;

import io.beacon.runtime.security.LinkKey;
import io.beacon.runtime.security.ServerTls;
import org.jspecify.annotations.Nullable;

/**
 * How a {@link NettyEnvironment} protects its connections (docs/security.md).
 *
 * @param linkKey authenticates both ends of each internal connection
 * @param serverTls encrypts accepted client connections
 * @param clientTls encrypts outgoing client connections
 * @param encryptsLinks whether serverTls and clientTls also apply to internal connections
 */
public record NetworkSecurity(
        @Nullable LinkKey linkKey,
        @Nullable ServerTls serverTls,
        @Nullable ClientTls clientTls,
        boolean encryptsLinks) {
    public static final NetworkSecurity NONE = new NetworkSecurity(null, null, null, false);

    /** Returns a copy that expects every server to have a certificate for hostName, whichever address it uses. */
    public NetworkSecurity withServerName(String hostName) {
        return new NetworkSecurity(
                linkKey, serverTls, clientTls == null ? null : clientTls.withServerName(hostName), encryptsLinks);
    }

    public boolean allowsTls(ConnectionKind kind) {
        return kind != ConnectionKind.INTERNAL || encryptsLinks;
    }
}
