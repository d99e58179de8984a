package io.kestrel.fix;

import io.kestrel.gateway.session.listing.Listed;
import io.kestrel.gateway.session.listing.Listings;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TimeInForce;
import quickfix.FieldNotFound;
import quickfix.field.CashOrderQty;
import quickfix.field.Currency;
import quickfix.field.DiscretionInst;
import quickfix.field.EffectiveTime;
import quickfix.field.ExecInst;
import quickfix.field.ExpireDate;
import quickfix.field.ExpireTime;
import quickfix.field.MaxFloor;
import quickfix.field.MaxShow;
import quickfix.field.MinQty;
import quickfix.field.OrdRejReason;
import quickfix.field.OrdType;
import quickfix.field.OrderPercent;
import quickfix.field.OrderQty;
import quickfix.field.PegOffsetValue;
import quickfix.field.Price;
import quickfix.field.PriceType;
import quickfix.field.QtyType;
import quickfix.field.Side;
import quickfix.field.StopPx;
import quickfix.field.Symbol;

/** The terms of a NewOrderSingle or an OrderCancelReplaceRequest, as a {@link Request} has them. {@code market} is the trader's word, which may have a worst price. */
record OrderTerms(
        int instrument,
        boolean buy,
        boolean market,
        TimeInForce tif,
        long price,
        long lots,
        int options,
        boolean statesSelfTrade,
        long expiryMs,
        long stopPrice) {
    /** A user-defined field with the values of later versions' SelfMatchPreventionInstruction. */
    static final int SELF_TRADE = 8017;

    private static final String GOOD_TILL_DATE = "6";
    /** The one ExecInst. */
    static final String POST_ONLY = "6";

    private static final int TIME_IN_FORCE = quickfix.field.TimeInForce.FIELD;
    /** Fields that would make the order mean something else if they were ignored. */
    private static final int[] UNSUPPORTED = {
        MinQty.FIELD,
        MaxFloor.FIELD,
        MaxShow.FIELD,
        EffectiveTime.FIELD,
        ExpireDate.FIELD,
        PegOffsetValue.FIELD,
        DiscretionInst.FIELD,
        OrderPercent.FIELD
    };

    /** A rejection's reason is an OrdRejReason. */
    static OrderTerms of(Inbound order, Listings listings) throws FieldNotFound, Rejection {
        Listed listed = listings.of(order.getString(Symbol.FIELD));
        Rejection.unless(listed.id() != 0, OrdRejReason.UNKNOWN_SYMBOL, "unknown symbol");
        char side = order.getChar(Side.FIELD);
        supported(side == Side.BUY || side == Side.SELL, "Side must be 1 (buy) or 2 (sell)");
        char type = order.getChar(OrdType.FIELD);
        supported(
                type >= OrdType.MARKET && type <= OrdType.STOP_LIMIT,
                "OrdType must be 1 (market), 2 (limit), 3 (stop) or 4 (stop limit)");
        requireOwnUnits(order, listings.baseSymbol(listed));
        boolean market = type == OrdType.MARKET || type == OrdType.STOP_STOP_LOSS;
        boolean anyPrice = market && !order.isSetField(Price.FIELD);
        boolean byCash = order.isSetField(CashOrderQty.FIELD);
        supported(
                !byCash || (anyPrice && side == Side.BUY), "CashOrderQty is for a market or stop buy without a Price");
        long price = anyPrice ? cashOf(order, listed) : ticks(order, Price.FIELD, "Price", listed);
        long lots = (byCash && !order.isSetField(OrderQty.FIELD))
                ? price
                : listed.lots(order.getOptionalString(OrderQty.FIELD).orElse(""));
        if (lots <= 0) {
            throw new Rejection(
                    OrdRejReason.INCORRECT_QUANTITY, "OrderQty must be a positive multiple of " + listed.quantity(1));
        }
        for (int field : UNSUPPORTED) {
            if (order.isSetField(field)) {
                throw unsupported("tag " + field + " is not supported");
            }
        }
        boolean stops = type == OrdType.STOP_STOP_LOSS || type == OrdType.STOP_LIMIT;
        supported(stops || !order.isSetField(StopPx.FIELD), "StopPx needs OrdType 3 or 4");
        return new OrderTerms(
                listed.id(),
                side == Side.BUY,
                market,
                tifOf(order, market),
                price,
                lots,
                (anyPrice ? Request.MARKET : 0) | selfTradeOf(order),
                order.isSetField(SELF_TRADE),
                expiryOf(order),
                stops ? ticks(order, StopPx.FIELD, "StopPx", listed) : 0);
    }

    /** Whether a replace leaves alone the terms that an amend cannot change. */
    boolean keepsTermsOf(Request order) {
        return rests(order.tif)
                && expiryMs == order.expiryMs
                && stopPrice == order.stopPrice
                && (!statesSelfTrade || options == order.options);
    }

    private static long ticks(Inbound order, int field, String name, Listed listed) throws FieldNotFound, Rejection {
        if (!order.isSetField(field)) {
            throw unsupported(name + " is needed");
        }
        long ticks = listed.ticks(order.getString(field));
        if (ticks <= 0) {
            throw new Rejection(OrdRejReason.OTHER, name + " must be a positive multiple of " + listed.price(1));
        }
        return ticks;
    }

    private static long cashOf(Inbound order, Listed listed) throws FieldNotFound, Rejection {
        if (!order.isSetField(CashOrderQty.FIELD)) {
            return 0;
        }
        long cash = listed.cash(order.getString(CashOrderQty.FIELD));
        Rejection.unless(
                cash > 0,
                OrdRejReason.INCORRECT_QUANTITY,
                "CashOrderQty must be a positive multiple of the tick times the lot");
        return cash;
    }

    private static long expiryOf(Inbound order) throws FieldNotFound, Rejection {
        boolean ends = order.is(TIME_IN_FORCE, GOOD_TILL_DATE);
        supported(ends == order.isSetField(ExpireTime.FIELD), "TimeInForce 6 and ExpireTime go together");
        return ends ? Math.max(1, order.getTimeMs(ExpireTime.FIELD)) : 0;
    }

    private static int selfTradeOf(Inbound order) throws Rejection {
        String rule = order.getOptionalString(SELF_TRADE).orElse("1");
        supported(rule.length() == 1 && "123".contains(rule), "field " + SELF_TRADE + " must be 1, 2 or 3");
        return Integer.parseInt(rule) - 1;
    }

    static boolean rests(TimeInForce tif) {
        return tif == TimeInForce.GTC || tif == TimeInForce.POST;
    }

    void writeTo(Request request) {
        request.instrument = instrument;
        request.buy = buy;
        request.tif = tif;
        request.price = price;
        request.quantity = lots;
        if (request.entersOrder()) {
            request.options = options;
            request.expiryMs = expiryMs;
            request.stopPrice = stopPrice;
        }
    }

    /** OrderQty counts the base asset, and Price is for one of it. An order that says otherwise means another trade. */
    private static void requireOwnUnits(Inbound order, String base) throws FieldNotFound, Rejection {
        supported(
                !order.isSetField(QtyType.FIELD) || order.getInt(QtyType.FIELD) == QtyType.UNITS,
                "QtyType must be 0 (units)");
        supported(
                !order.isSetField(PriceType.FIELD) || order.getInt(PriceType.FIELD) == PriceType.PER_UNIT,
                "PriceType must be 2 (per unit)");
        if (order.isSetField(Currency.FIELD)) {
            supported(!base.isEmpty(), "Currency must be absent: the base asset has no symbol");
            supported(order.getString(Currency.FIELD).equals(base), "Currency must be the base, " + base);
        }
    }

    private static TimeInForce tifOf(Inbound order, boolean market) throws FieldNotFound, Rejection {
        TimeInForce tif = switch (order.getOptionalString(TIME_IN_FORCE).orElse("")) {
            case "0" -> {
                supported(market, "there is no trading day; use TimeInForce 1, 3 or 4");
                yield TimeInForce.IOC;
            }
            case "", "1", GOOD_TILL_DATE -> TimeInForce.GTC;
            case "3" -> TimeInForce.IOC;
            case "4" -> TimeInForce.FOK;
            default -> throw unsupported("TimeInForce must be 1, 3, 4 or 6");
        };
        boolean rests = rests(tif);
        if (order.isSetField(ExecInst.FIELD)) {
            supported(
                    order.getString(ExecInst.FIELD).equals(POST_ONLY) && rests && !market,
                    "ExecInst must be 6 (post only), on a limit order that rests");
            return TimeInForce.POST;
        }
        return market && rests ? TimeInForce.IOC : tif;
    }

    private static void supported(boolean condition, String rule) throws Rejection {
        if (!condition) {
            throw unsupported(rule);
        }
    }

    private static Rejection unsupported(String rule) {
        return new Rejection(OrdRejReason.UNSUPPORTED_ORDER_CHARACTERISTIC, rule);
    }
}
