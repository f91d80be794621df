package org.offpay.simulator.phone;

import org.offpay.api.Currency;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.simulator.result.Metrics;
import org.offpay.simulator.schedule.Scenario;

/**
 * What the phones of a partition share.
 *
 * @param startMillis the Unix time of simulated second 0
 */
public record PhoneContext(
    Scenario scenario, BankKeys keys, Currency currency, long startMillis, Metrics metrics) {}
