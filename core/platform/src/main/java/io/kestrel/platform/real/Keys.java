package io.kestrel.platform.real;

import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.Proof;
import io.kestrel.platform.Scope;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.agrona.DirectBuffer;

/**
 * Derives and checks a cluster's keys. Any thread may use it.
 *
 * <p>A key's text is {@code scope:subject:serial:cluster:secret}. All but the secret is its public name, and the secret
 * is the HMAC-SHA256 of that name under the cluster's secret. The cluster part is a tag that says which
 * secret that is; {@link Key#secret} holds both.
 */
public final class Keys implements KeyCheck {
    private static final String HMAC = "HmacSHA256";
    private static final HexFormat HEX = HexFormat.of();
    private static final int SECRET_BYTES = 32;
    private static final int MIN_CLUSTER_SECRET_CHARS = 32;
    private static final int TAG_BYTES = 4;
    private static final Pattern NAME =
            Pattern.compile(Stream.of(Scope.values()).map(Scope::label).collect(Collectors.joining("|", "(", "):("))
                    + Identity.SUBJECT + "):(0|[1-9][0-9]{0,8}):([0-9a-f]{8})");
    private static final Pattern TEXT = Pattern.compile(NAME + ":([0-9a-f]{64})");

    private static final ThreadLocal<Mac> MACS = ThreadLocal.withInitial(Keys::newMac);

    private final Map<String, byte[]> secrets = new LinkedHashMap<>();
    private final String tag;

    /** What a key's public name says. */
    public record Claim(Identity identity, String tag) {
        public Identity origin() {
            return Identity.origin(identity.scope(), tag);
        }
    }

    /** Takes what {@link #newClusterSecret} made. */
    public Keys(String clusterSecret) {
        this(clusterSecret, List.of());
    }

    /** Issues keys from the first secret, and also accepts those of the others. */
    public Keys(String inUse, List<String> others) {
        tag = tagOf(inUse);
        Stream.concat(Stream.of(inUse), others.stream()).forEach(secret -> secrets.put(tagOf(secret), bytesOf(secret)));
    }

    public static String tagOf(String clusterSecret) {
        if (clusterSecret.strip().length() < MIN_CLUSTER_SECRET_CHARS) {
            throw new IllegalArgumentException(
                    "a cluster's secret needs at least " + MIN_CLUSTER_SECRET_CHARS + " characters");
        }
        return derive(bytesOf(clusterSecret), "cluster").substring(0, 2 * TAG_BYTES);
    }

    /** That of the secret in use. */
    public String tag() {
        return tag;
    }

    public List<String> tags() {
        return List.copyOf(secrets.keySet());
    }

    public static String newClusterSecret() {
        byte[] secret = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(secret);
        return HEX.formatHex(secret);
    }

    public Key issue(Identity identity) {
        return issue(identity, tag);
    }

    public Key issue(Identity identity, String secretTag) {
        String name = prefixOf(identity) + secretTag;
        if (!NAME.matcher(name).matches()) {
            throw new IllegalArgumentException("a key's subject is 1 to 64 letters, digits or . _ @ - and its serial "
                    + "0 to 999999999, but these are '" + identity.subject() + "' and " + identity.serial());
        }
        return keyOf(new Claim(identity, secretTag));
    }

    /** The key as one line. It is the whole credential. */
    public static String format(Key key) {
        return prefixOf(key.identity()) + key.secret();
    }

    /** Reads what {@link #format} wrote, or throws {@link MalformedException}. It does not check the secret. */
    public static Key parse(String text) {
        Matcher parts = TEXT.matcher(text.strip());
        if (!parts.matches()) {
            throw new MalformedException("not a key: expected scope:subject:serial:cluster:secret");
        }
        return new Key(identityOf(parts), parts.group(4) + ":" + parts.group(5));
    }

    @Override
    public CompletableFuture<DirectBuffer> welcome(Proof proof) {
        return CompletableFuture.completedFuture(vouch(proof));
    }

    /** The welcome for a genuine proof, whichever server it names. */
    public DirectBuffer vouch(Proof proof) {
        Key key = keyOf(Proofs.claim(proof));
        return Proofs.welcome(key.identity(), Proofs.secretFor(Proofs.server(proof), key), proof);
    }

    static Claim claim(String name) {
        Matcher parts = NAME.matcher(name);
        if (!parts.matches()) {
            throw new MalformedException("not a key's name: expected scope:subject:serial:cluster");
        }
        return new Claim(identityOf(parts), parts.group(4));
    }

    private Key keyOf(Claim claim) {
        byte[] secret = secrets.get(claim.tag);
        if (secret == null) {
            throw new MalformedException("other cluster: the key is from the secret " + claim.tag
                    + ", which is another cluster's or has been retired here; the one in use is " + tag);
        }
        return new Key(claim.identity, claim.tag + ":" + derive(secret, prefixOf(claim.identity) + claim.tag));
    }

    static MalformedException wrongKey(Identity claimed) {
        return new MalformedException("wrong key: the secret is not that of " + claimed.subject());
    }

    static String nameOf(Key key) {
        String text = format(key);
        return text.substring(0, text.lastIndexOf(':'));
    }

    static byte[] secretOf(Key key) {
        return HEX.parseHex(key.secret().substring(key.secret().indexOf(':') + 1));
    }

    private static Mac newMac() {
        try {
            return Mac.getInstance(HMAC);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    static byte[] sign(byte[] secret, byte[]... parts) {
        Mac mac = MACS.get();
        try {
            mac.init(new SecretKeySpec(secret, HMAC));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
        for (byte[] part : parts) {
            mac.update(part);
        }
        return mac.doFinal();
    }

    private static String derive(byte[] clusterSecret, String name) {
        return HEX.formatHex(sign(clusterSecret, name.getBytes(StandardCharsets.UTF_8)));
    }

    private static String prefixOf(Identity identity) {
        return identity.scope().label() + ":" + identity.subject() + ":" + identity.serial() + ":";
    }

    private static Identity identityOf(Matcher parts) {
        return new Identity(
                Scope.valueOf(parts.group(1).toUpperCase(Locale.ROOT)),
                parts.group(2),
                Integer.parseInt(parts.group(3)));
    }

    private static byte[] bytesOf(String clusterSecret) {
        return clusterSecret.strip().getBytes(StandardCharsets.UTF_8);
    }
}
