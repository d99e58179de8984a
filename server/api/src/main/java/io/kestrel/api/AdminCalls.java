package io.kestrel.api;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.client.KestrelException;
import io.kestrel.client.OmsClient;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.Venue;
import io.kestrel.operations.venue.Busting;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.Keys;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.Asset;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.Rights;
import io.kestrel.protocol.TradeId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The back office. Each change is made with the caller's own key, so the audit trail names it, and each is safe to repeat. */
final class AdminCalls {
    private static final Map<String, Scope> SCOPES = Map.of("trade", Scope.TRADE, "watch", Scope.WATCH);

    private final Supplier<Backend> backend;

    AdminCalls(Supplier<Backend> backend) {
        this.backend = backend;
    }

    List<ApiRoute> routes() {
        return List.of(
                route("/v1/accounts", judgedAnew(AdminCalls::addAccount), "account"),
                route("/v1/account-mode", judgedAnew(this::setMode), "account", "mode"),
                ApiRoute.post("/v1/keys", this::issue, "account", "scope", "serial"),
                route("/v1/revocations", judgedAnew(AdminCalls::revoke), "account", "scope", "serial"),
                ApiRoute.post("/v1/busts", this::bust, "trade_id"),
                route("/v1/transfers", this::transfer, "id", "account", "asset", "amount"));
    }

    private ApiRoute route(String path, BiFunction<Venue, CallFields, JsonNode> call, String... fields) {
        return ApiRoute.post(
                path,
                (caller, given) -> {
                    try (Cluster asCaller = admit(caller)) {
                        return call.apply(asCaller.venue().within(Backend.TIMEOUT), given);
                    }
                },
                fields);
    }

    /** Order management keeps only a transfer's refusal. It judges any other change anew, when there may be room or no rival. */
    private static BiFunction<Venue, CallFields, JsonNode> judgedAnew(BiFunction<Venue, CallFields, JsonNode> change) {
        return (venue, fields) -> {
            try {
                return change.apply(venue, fields);
            } catch (OmsClient.Refused e) {
                throw refusal(e, false);
            }
        };
    }

    private static Refusal refusal(OmsClient.Refused cause, boolean isFinal) {
        return new Refusal(409, String.valueOf(cause.getMessage())).as("refused", isFinal);
    }

    private Cluster admit(@Nullable Key caller) throws IOException {
        Backend now = backend.get();
        now.requireUnrevoked(requireNonNull(caller), now.venue.groups().get(0));
        return now.cluster.actingWith(caller);
    }

    private JsonNode bust(@Nullable Key caller, CallFields fields) throws IOException {
        TradeId id = TradeId.parse(fields.text("trade_id"));
        try (Cluster asCaller = admit(caller)) {
            boolean repeated = bustAs(asCaller, id);
            return JsonNodeFactory.instance
                    .objectNode()
                    .put("trade_id", id.toString())
                    .put("repeated", repeated);
        } catch (OmsClient.Refused e) {
            // Otherwise it waits for a settlement, for room or for funds.
            throw refusal(e, id.generation() != backend.get().cluster.config().generation());
        }
    }

    private boolean bustAs(Cluster asCaller, TradeId id) throws IOException {
        Backend now = backend.get();
        try {
            return Busting.bust(asCaller, now.record(), id, Backend.TIMEOUT);
        } catch (Busting.NotPosted e) {
            return Busting.bust(asCaller, now.recordThrough(id).orElseThrow(() -> e), id, Backend.TIMEOUT);
        }
    }

    private static JsonNode addAccount(Venue venue, CallFields fields) {
        int account = (int) fields.number("account", 1, AccountRange.MAX_ACCOUNT);
        return answer(account).put("repeated", venue.addAccounts(account, account, 0) == 0);
    }

    private JsonNode setMode(Venue venue, CallFields fields) {
        int account = (int) fields.number("account", 1, AccountRange.MAX_ACCOUNT);
        String mode = fields.text("mode");
        if (!mode.equals("shared") && !mode.equals("numbered")) {
            throw new Refusal(400, "'mode' must be shared or numbered");
        }
        int group = backend.get().groupOf(account);
        backend.get().orderLink(group).requireRules();
        venue.groups().get(group - 1).change(new OmsChange.SetShared(account, mode.equals("shared"), false));
        return answer(account).put("mode", mode);
    }

    private JsonNode issue(@Nullable Key caller, CallFields fields) throws IOException {
        try (Cluster asCaller = admit(caller)) {
            return issueAs(asCaller, fields);
        }
    }

    private JsonNode issueAs(Cluster asCaller, CallFields fields) {
        Backend now = backend.get();
        Identity key = keyIn(fields);
        int account = Integer.parseInt(key.subject());
        OmsClient holder = now.holderOf(account);
        if (now.isRevoked(key, holder)) {
            throw new Refusal(409, "that key is revoked; ask for a higher serial");
        }
        return answer(account)
                .put(
                        "key",
                        Keys.format(fromReplica(
                                asCaller, key, "oms-" + holder.venue().group())));
    }

    /** Any member can derive it. */
    private static Key fromReplica(Cluster asCaller, Identity key, String group) {
        List<String> failures = new ArrayList<>();
        for (Member member : asCaller.config().members(group)) {
            try {
                return NodeMessage.IssueKey.REPLY.decode(asCaller.node(member.name())
                        .control(call -> new NodeMessage.IssueKey(call, key), Backend.TIMEOUT));
            } catch (KestrelException e) {
                failures.add(String.valueOf(e.getMessage()));
            }
        }
        String causes = String.join("; ", failures);
        throw causes.contains(Rights.OTHER_SECRET) ? new Refusal(403, causes) : new KestrelException(causes);
    }

    private static JsonNode revoke(Venue venue, CallFields fields) {
        Identity key = keyIn(fields);
        venue.changeEverywhere(new OmsChange.Revoke(key));
        return answer(Integer.parseInt(key.subject())).put("revoked", true);
    }

    private JsonNode transfer(Venue venue, CallFields fields) {
        int account = (int) fields.number("account", 1, Integer.MAX_VALUE);
        // Not from the shared catalogue: a unit that is a second old could move the wrong amount.
        Asset asset = Catalogue.asset(venue.assets(), fields.text("asset"));
        var movement = new OmsChange.Movement(account, asset.id(), Catalogue.units(asset, fields.text("amount")));
        var transfer = new OmsChange.Transfer(fields.text("id"), List.of(movement));
        backend.get().holderOf(account);
        try {
            return answer(account).put("repeated", venue.transfer(transfer).repeated());
        } catch (OmsClient.Refused e) {
            throw refusalOfTransfer(e);
        }
    }

    static Refusal refusalOfTransfer(OmsClient.Refused cause) {
        return refusal(cause, !String.valueOf(cause.getMessage()).contains(OmsChange.Transfer.SEND_AGAIN));
    }

    private static Identity keyIn(CallFields fields) {
        Scope scope = SCOPES.get(fields.text("scope"));
        if (scope == null) {
            throw new Refusal(400, "'scope' must be trade or watch");
        }
        long account = fields.number("account", 1, AccountRange.MAX_ACCOUNT);
        return new Identity(scope, Long.toString(account), (int) fields.number("serial", 1, 999_999_999));
    }

    private static ObjectNode answer(int account) {
        return JsonNodeFactory.instance.objectNode().put("account", account);
    }
}
