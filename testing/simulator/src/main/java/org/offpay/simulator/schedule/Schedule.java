package org.offpay.simulator.schedule;

import java.util.List;

/** The encounters and coverage of a crowd, in slots of simulated time. Thread-safe. */
public interface Schedule {
  int SLOT_SECONDS = 600;
  int SECONDS_PER_DAY = 86_400;

  /** Within the default policy's longest allowance lifetime. */
  int MAX_DURATION_SECONDS = 28 * SECONDS_PER_DAY;

  /** Returns a description that differs between any two different schedules. */
  String getDescription();

  int getPhoneCount();

  int getSlotCount();

  OwnerRole getRole(int phone);

  boolean hasCoverage(int phone, int slot);

  /** Returns the encounters in {@code slot} that involve any of {@code phones}, in order. */
  List<Encounter> listEncounters(int slot, PhoneRange phones);

  default int getDurationSeconds() {
    return getSlotCount() * SLOT_SECONDS;
  }
}
