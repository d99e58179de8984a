package io.kestrel.node;

import io.kestrel.bus.BusMachine;
import io.kestrel.bus.Lives;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.BusHolds;
import io.kestrel.protocol.OmsCall.NamedConsumer;
import io.kestrel.stream.Machine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** A bus's consumers in the form in which order management keeps them. */
final class ConsumerList {
    /** The copy need only know of retirements that a lost tail may have held. */
    private static final int RETIRED_COPIED = 32;

    private ConsumerList() {}

    /**
     * The cluster's own consumers send their cursors again unasked, so only their names are listed. So are all while a member of an
     * earlier release may lead, since that could give a name to another consumer and leave the copy as it is.
     */
    static List<NamedConsumer> of(Machine machine) {
        BusMachine bus = (BusMachine) machine;
        List<Lives.Life> ended = bus.lives().ended().stream()
                .filter(life -> !BusHolds.isHold(life.consumer()))
                .toList();
        Stream<NamedConsumer> retired = ended.stream()
                .skip(Math.max(0, ended.size() - RETIRED_COPIED))
                .map(life -> new NamedConsumer(life.stream(), life.consumer(), 0, life.bornMs(), true));
        Stream<NamedConsumer> living = bus.streams().stream()
                .flatMap(stream -> NewBus.cursorsOf(machine, stream)
                        .filter(cursor -> !BusHolds.isHold(cursor.consumer()))
                        .map(cursor -> new NamedConsumer(
                                stream,
                                cursor.consumer(),
                                BusCall.isReserved(cursor.consumer()) || !recalls(bus) ? 0 : cursor.id(),
                                bus.lives().of(stream, cursor.consumer()).bornMs(),
                                false)));
        return Stream.concat(retired, living).toList();
    }

    /** What the bus must log to have all that a copy has. Either may be the older, and a retirement on either side stands. */
    static List<BusCall> missedBy(Machine machine, List<NamedConsumer> copy) {
        Set<Lives.Life> ended = Set.copyOf(((BusMachine) machine).lives().ended());
        Map<List<String>, NamedConsumer> own = living(of(machine));
        boolean recalls = recalls(machine);
        List<BusCall> missed = new ArrayList<>();
        for (NamedConsumer kept : copy) {
            List<String> name = List.of(kept.stream(), kept.name());
            NamedConsumer held = own.get(name);
            if (kept.retired()) {
                if (recalls && held != null && held.bornMs() == kept.bornMs()) {
                    missed.add(new BusCall.Retire(kept.stream(), kept.name()));
                    own.remove(name);
                }
            } else if (!ended.contains(new Lives.Life(kept.stream(), kept.name(), kept.bornMs()))
                    && (held == null || held.committedId() < kept.committedId())) {
                missed.add(
                        recalls
                                ? new BusCall.Recall(kept.stream(), kept.name(), kept.committedId(), kept.bornMs())
                                : new BusCall.Register(kept.stream(), kept.name()));
            }
        }
        return missed;
    }

    /** Members of an earlier release know only how to register a consumer. */
    private static boolean recalls(Machine bus) {
        return bus.rules().started() >= BusCall.Recall.RULES;
    }

    /** By stream and name. */
    static Map<List<String>, NamedConsumer> living(List<NamedConsumer> consumers) {
        Map<List<String>, NamedConsumer> byName = new HashMap<>();
        consumers.stream()
                .filter(consumer -> !consumer.retired())
                .forEach(consumer -> byName.put(List.of(consumer.stream(), consumer.name()), consumer));
        return byName;
    }
}
