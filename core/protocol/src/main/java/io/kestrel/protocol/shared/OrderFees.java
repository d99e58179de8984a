package io.kestrel.protocol.shared;

/**
 * The sums over an order's fills, in units.
 *
 * @param fee of the asset that it received
 * @param rebate of the asset that it paid in
 */
public record OrderFees(long fee, long rebate) {}
