package io.kestrel.protocol;

import io.kestrel.platform.Address;

/** One node of a replicated group. */
public record Member(String name, Address address) {}
