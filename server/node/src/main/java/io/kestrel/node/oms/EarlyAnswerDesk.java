package io.kestrel.node.oms;

import static java.util.Objects.requireNonNull;

import io.kestrel.node.common.CommonParts;
import io.kestrel.node.port.CallerSession;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.Action;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.EarlyAnswers;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Writer;
import io.kestrel.protocol.machine.Directive;
import io.kestrel.protocol.machine.Receipt;
import io.kestrel.stream.Machine;
import io.kestrel.stream.buffer.Cursor;
import io.kestrel.stream.buffer.MessageBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Sends {@link EarlyAnswers} as receipts reach the leader. It joins them with the orders stream, and both are committed output, so
 * an answer is true whether or not this node still leads. Whatever is not at hand is left to the numbered reports.
 */
final class EarlyAnswerDesk {
    /** A block of receipts for more follows an outage, and reading them would stall the loop. */
    private static final int MOST_ORDERS = 8_192;

    private static final int MOST_REPORTS = 4 * MOST_ORDERS;
    private static final int BLOCK_BYTES = 64 << 10;

    private static final class Gateway {
        final CallerSession session;
        final IntHashSet accounts = new IntHashSet();
        final Writer answers = new Writer();

        Gateway(CallerSession session) {
            this.session = session;
        }
    }

    private static final class Account {
        /** There are several only while a logon is being decided. */
        final List<Gateway> gateways = new ArrayList<>(1);

        long loginId;

        Account(long loginId) {
            this.loginId = loginId;
        }
    }

    private final CommonParts node;
    private final int omsGroup;
    private final Map<CallerSession, Gateway> gateways = new LinkedHashMap<>();

    private final Int2ObjectHashMap<Account> byAccount = new Int2ObjectHashMap<>();

    private final Int2ObjectHashMap<ReceiptPlace> places = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<Cursor> cursors = new Int2ObjectHashMap<>();
    private final Reader receipts = new Reader();
    private final Reader messages = new Reader();
    private final Reader message = new Reader();
    private final Request request = new Request();
    private final Report report = new Report();
    private @Nullable Cursor reports;

    /** The reports through this ID may have any account's login. */
    private long unreadId;

    private boolean seeking;

    EarlyAnswerDesk(CommonParts node) {
        this.node = node;
        this.omsGroup = Streams.source(node.group());
    }

    void onChange(CallerSession session, NodeMessage.ChangeAccounts change) {
        if (!node.replica().isLeading()) {
            return;
        }
        Gateway gateway = gateways.computeIfAbsent(session, Gateway::new);
        for (int account : change.removed()) {
            if (gateway.accounts.remove(account)) {
                unlist(account, gateway);
            }
        }
        for (int account : change.added()) {
            if (gateway.accounts.add(account)) {
                byAccount
                        .computeIfAbsent(
                                account,
                                (int first) -> new Account(reportsBuffer().lastId()))
                        .gateways
                        .add(gateway);
            }
        }
    }

    void forget(CallerSession session) {
        Gateway gateway = gateways.remove(session);
        if (gateway != null) {
            gateway.accounts.forEachInt(account -> unlist(account, gateway));
        }
    }

    void onLeadChanged() {
        places.clear();
        cursors.clear();
        reports = null;
        seeking = false;
    }

    /** Sees a block on its way into the log. */
    void onAppend(CallerSession sender, NodeMessage.Append append) {
        if (!byAccount.isEmpty()
                && node.replica().isLeading()
                && sender.scope() == Scope.NODE
                && append.stream().startsWith("receipts-")
                && node.adapter().inlet(append.stream()).check(append.epoch()) == null
                && append.block().count() > 0
                && append.block().isIntact()) {
            onReceipts(Streams.source(append.stream()), append);
        }
    }

    private void onReceipts(int group, NodeMessage.Append append) {
        noteLogins();
        Block block = append.block();
        ReceiptPlace place = places.get(group);
        if (place == null || !place.isFollowedBy(append.epoch(), block.after())) {
            place = new ReceiptPlace(append.epoch(), block.after());
            places.put(group, place);
        }
        long left = MOST_ORDERS;
        for (receipts.wrap(block.messages()); receipts.nextMessage(message); ) {
            Receipt receipt = Receipt.read(message);
            long afterId = place.pass(receipt.count());
            left -= receipt.count();
            if (afterId != ReceiptPlace.UNKNOWN && left >= 0) {
                answer(group, afterId, receipt);
            }
        }
        place.onBlockEnd(block.last());
        seeking |= place.isSought();
        gateways.values().forEach(EarlyAnswerDesk::send);
    }

    /** What it reads here counts only once a majority has computed the same state. */
    void lookAt(Machine machine) {
        if (!seeking || machine.isPaused()) {
            return;
        }
        seeking = false;
        places.forEachInt((group, place) -> {
            if (place.isSought()) {
                var query = OmsCall.CODEC.encode(new OmsCall.GetReceiptsAfter(group, Position.START));
                var applied = (OmsReply.ReceiptsAfter) OmsReply.CODEC.decode(machine.onQuery(query));
                node.proposer().whenAgreed(() -> place.onApplied(applied.lastId(), applied.answeredId()));
            }
        });
    }

    private void noteLogins() {
        MessageBuffer buffer = reportsBuffer();
        while (reports != null && reports.id() < buffer.lastId()) {
            boolean near = !reports.isTrimmed() && buffer.lastId() - reports.id() <= MOST_REPORTS;
            Block block = near ? reports.next(buffer.lastId(), BLOCK_BYTES) : null;
            if (block == null) {
                reports = null;
            } else {
                noteLogins(block);
            }
        }
        if (reports == null) {
            unreadId = buffer.lastId();
            reports = new Cursor(buffer, unreadId);
        }
    }

    private void noteLogins(Block block) {
        long id = block.after().id();
        for (messages.wrap(block.messages()); messages.nextMessage(message); ) {
            id++;
            int start = message.position();
            int length = message.remaining();
            Account account = byAccount.get(message.count());
            if (account != null) {
                Report.Kind kind = report.read(message.wrap(block.messages(), start, length)).kind;
                if (kind == Report.Kind.LOGGED_IN || kind == Report.Kind.SESSION_ENDED) {
                    account.loginId = Math.max(account.loginId, id);
                }
            }
        }
    }

    private MessageBuffer reportsBuffer() {
        return requireNonNull(node.buffers().find(Streams.reports(omsGroup)));
    }

    private void answer(int group, long afterId, Receipt receipt) {
        MessageBuffer buffer = node.buffers().find(Streams.orders(omsGroup, group));
        long lastId = afterId + receipt.count();
        if (buffer == null || lastId > buffer.lastId()) {
            return;
        }
        Cursor cursor = cursors.get(group);
        if (cursor == null || cursor.id() != afterId) {
            cursor = new Cursor(buffer, afterId);
            cursors.put(group, cursor);
        }
        long sequence = receipt.firstSequence();
        while (cursor.id() < lastId && !cursor.isTrimmed()) {
            Block block = cursor.next(lastId, BLOCK_BYTES);
            if (block == null) {
                return;
            }
            for (messages.wrap(block.messages()); messages.nextMessage(message); sequence++) {
                if (!Directive.isOne(message)) {
                    add(request.read(message), group, sequence);
                }
            }
        }
    }

    /** A mass cancel may have gone out in parts, and order management's own requests have no trader's number. */
    private void add(Request order, int group, long sequence) {
        Account account = byAccount.get(order.account);
        if (account != null && order.number > 0 && order.action != Action.CANCEL_ALL) {
            long loginId = Math.max(account.loginId, unreadId);
            for (int i = 0; i < account.gateways.size(); i++) {
                EarlyAnswers.add(
                        account.gateways.get(i).answers, order.account, loginId, order.number, group, sequence);
            }
        }
    }

    private static void send(Gateway gateway) {
        if (gateway.answers.length() > 0 && gateway.session.link.queuedBytes() < NodeMessage.Subscribe.WINDOW_BYTES) {
            gateway.session.send(new NodeMessage.Reply(EarlyAnswers.CALL, gateway.answers.view()));
        }
        gateway.answers.clear();
    }

    private void unlist(int account, Gateway gateway) {
        byAccount.computeIfPresent(account, (int key, Account wanted) -> {
            wanted.gateways.remove(gateway);
            return wanted.gateways.isEmpty() ? null : wanted;
        });
    }
}
