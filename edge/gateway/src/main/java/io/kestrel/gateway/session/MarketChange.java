package io.kestrel.gateway.session;

import io.kestrel.protocol.Phase;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.TradingState;

/** A {@link Report.Kind#MARKET} that can wait for its instrument's symbol. Instrument 0 is the venue. */
public record MarketChange(int instrument, TradingState state, Phase phase, long timeMs) {
    public static MarketChange of(Report report) {
        return new MarketChange(report.instrument, report.state, report.phase, report.timeMs);
    }
}
