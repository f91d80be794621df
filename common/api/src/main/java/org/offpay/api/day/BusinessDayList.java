package org.offpay.api.day;

import java.util.List;

/** The latest closed days, newest first. */
public record BusinessDayList(List<BusinessDay> days) {}
