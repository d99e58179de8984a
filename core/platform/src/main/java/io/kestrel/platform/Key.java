package io.kestrel.platform;

/** Proves an identity. The secret derives from the cluster's secret, so nodes store no keys. */
public record Key(Identity identity, String secret) {
    @Override
    public String toString() {
        return identity.toString();
    }
}
