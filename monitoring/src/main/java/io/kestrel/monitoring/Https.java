package io.kestrel.monitoring;

import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Certificates;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import javax.net.ssl.SSLContext;

/** A cluster's certificates in the form that the JDK's HTTP server and client take. */
public final class Https {
    private Https() {}

    public static SSLContext trusting(Certificates files) throws IOException {
        return build(
                SslContextBuilder.forClient().trustManager(files.authority().toFile()));
    }

    static SSLContext serving(Certificates files, NodeConfig node) throws IOException {
        return build(SslContextBuilder.forServer(
                files.certificateOf(node).toFile(), files.privateKeyOf(node).toFile()));
    }

    private static SSLContext build(SslContextBuilder builder) throws IOException {
        return ((JdkSslContext) builder.sslProvider(SslProvider.JDK).build()).context();
    }
}
