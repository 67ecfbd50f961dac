package io.beacon.runtime.security;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.util.List;
import javax.net.ssl.SSLException;

/**
 * One TLS configuration for two implementations.
 *
 * @param jdkContext for the JDK's HTTP server and client
 * @param channelContext for Netty channels: BoringSSL where netty-tcnative loads, and otherwise jdkContext. The JDK's
 *     engine allocates 3 KB per record. See journal/security.md.
 */
public record TlsContexts(JdkSslContext jdkContext, SslContext channelContext) {
    public static final List<String> PROTOCOLS = List.of("TLSv1.3", "TLSv1.2");

    /** BoringSSL always enables the three suites of TLS 1.3, so every implementation has them. */
    public static final List<String> CIPHER_SUITES = List.of(
            "TLS_AES_128_GCM_SHA256",
            "TLS_AES_256_GCM_SHA384",
            "TLS_CHACHA20_POLY1305_SHA256",
            "TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256",
            "TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384",
            "TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256",
            "TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384");

    public static TlsContexts buildContexts(SslContextBuilder builder) {
        builder.protocols(PROTOCOLS).ciphers(CIPHER_SUITES);
        try {
            SslContext jdkContext = builder.sslProvider(SslProvider.JDK).build();
            return new TlsContexts(
                    (JdkSslContext) jdkContext,
                    OpenSsl.isAvailable()
                            ? builder.sslProvider(SslProvider.OPENSSL).build()
                            : jdkContext);
        } catch (SSLException e) {
            throw new IllegalArgumentException("cannot initialize TLS: cause=" + e, e);
        }
    }
}
