package io.kestrel.operations;

import io.kestrel.client.OmsClient;
import io.kestrel.protocol.Eras;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Takes the first group's {@link Settings} to another. Matching does that too, but a command must know that they have arrived. */
public final class GroupSettings {
    private GroupSettings() {}

    /** Whether the first group has gone on from a log that may lack changes which the others have. */
    static boolean mayHaveLostChanges(OmsClient first) {
        return first.query(new OmsCall.GetSettings(0), OmsReply.SettingsPage.class).settings().stream()
                .anyMatch(settings -> Eras.hasLeapt(0, settings.version()));
    }

    public static void copy(OmsClient first, OmsClient group) {
        Map<Integer, Long> known =
                of(group).stream().collect(Collectors.toMap(Settings::instrument, Settings::version));
        GroupListings.inBatches(
                of(first).stream()
                        .filter(settings -> settings.version() > known.getOrDefault(settings.instrument(), 0L))
                        .toList(),
                some -> group.change(new OmsChange.CopySettings(some)));
    }

    private static List<Settings> of(OmsClient group) {
        List<Settings> all = new ArrayList<>();
        for (boolean more = true; more; ) {
            int from = all.isEmpty() ? 0 : all.get(all.size() - 1).instrument() + 1;
            OmsReply.SettingsPage page = group.query(new OmsCall.GetSettings(from), OmsReply.SettingsPage.class);
            all.addAll(page.settings());
            more = page.more();
        }
        return all;
    }
}
