package io.kestrel.fix;

import io.kestrel.gateway.session.Listed;
import io.kestrel.gateway.session.Listings;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TimeInForce;
import quickfix.FieldNotFound;
import quickfix.Message;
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

/** The terms of a NewOrderSingle or an OrderCancelReplaceRequest, in ticks and lots. */
record OrderTerms(int instrument, boolean buy, boolean market, TimeInForce tif, long price, long lots) {
    /** The one ExecInst. */
    static final String POST_ONLY = "6";

    private static final int TIME_IN_FORCE = quickfix.field.TimeInForce.FIELD;
    /** Fields that would make the order mean something else if they were ignored. */
    private static final int[] UNSUPPORTED = {
        MinQty.FIELD,
        MaxFloor.FIELD,
        MaxShow.FIELD,
        StopPx.FIELD,
        EffectiveTime.FIELD,
        ExpireTime.FIELD,
        ExpireDate.FIELD,
        PegOffsetValue.FIELD,
        DiscretionInst.FIELD,
        CashOrderQty.FIELD,
        OrderPercent.FIELD
    };

    /** A rejection's reason is an OrdRejReason. */
    static OrderTerms of(Message order, Listings listings) throws FieldNotFound, Rejection {
        Listed listed = listings.of(order.getString(Symbol.FIELD));
        Rejection.unless(listed.id() != 0, OrdRejReason.UNKNOWN_SYMBOL, "unknown symbol");
        char side = order.getChar(Side.FIELD);
        supported(side == Side.BUY || side == Side.SELL, "Side must be 1 (buy) or 2 (sell)");
        char type = order.getChar(OrdType.FIELD);
        supported(type == OrdType.LIMIT || type == OrdType.MARKET, "OrdType must be 2 (limit) or 1 (market)");
        requireOwnUnits(order, listings.baseSymbol(listed));
        supported(order.isSetField(Price.FIELD), "Price is needed; in a market order it is the worst you accept");
        long price = listed.ticks(order.getString(Price.FIELD));
        Rejection.unless(price > 0, OrdRejReason.OTHER, "Price must be a positive multiple of " + listed.price(1));
        long lots = listed.lots(order.getOptionalString(OrderQty.FIELD).orElse(""));
        Rejection.unless(
                lots > 0,
                OrdRejReason.INCORRECT_QUANTITY,
                "OrderQty must be a positive multiple of " + listed.quantity(1));
        for (int field : UNSUPPORTED) {
            if (order.isSetField(field)) {
                throw unsupported("tag " + field + " is not supported");
            }
        }
        boolean market = type == OrdType.MARKET;
        return new OrderTerms(listed.id(), side == Side.BUY, market, tifOf(order, market), price, lots);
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
    }

    /** OrderQty counts the base asset, and Price is for one of it. An order that says otherwise means another trade. */
    private static void requireOwnUnits(Message order, String base) throws FieldNotFound, Rejection {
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

    private static TimeInForce tifOf(Message order, boolean market) throws FieldNotFound, Rejection {
        TimeInForce tif = switch (order.getOptionalString(TIME_IN_FORCE).orElse("")) {
            case "0" -> {
                supported(market, "there is no trading day; use TimeInForce 1, 3 or 4");
                yield TimeInForce.IOC;
            }
            case "", "1" -> TimeInForce.GTC;
            case "3" -> TimeInForce.IOC;
            case "4" -> TimeInForce.FOK;
            default -> throw unsupported("TimeInForce must be 1, 3 or 4");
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
