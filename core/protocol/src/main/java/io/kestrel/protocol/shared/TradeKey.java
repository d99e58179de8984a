package io.kestrel.protocol.shared;

import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;

/**
 * A trade key that a gateway or an API has found genuine. Only order management knows whether it still holds.
 *
 * @param secret see {@link Identity#secretNumberFor}
 */
public record TradeKey(int account, int serial, long secret) {
    public Identity identity() {
        return new Identity(Scope.TRADE, Integer.toString(account), serial);
    }
}
