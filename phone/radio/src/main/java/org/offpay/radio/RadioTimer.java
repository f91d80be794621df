package org.offpay.radio;

/** At most one pending task. Starting the timer replaces that task. */
final class RadioTimer {
  private final RadioScheduler scheduler;
  private long generation;

  RadioTimer(RadioScheduler scheduler) {
    this.scheduler = scheduler;
  }

  void start(long delayMillis, Runnable task) {
    long taskGeneration = ++generation;
    scheduler.scheduleTask(
        Math.max(0, delayMillis),
        () -> {
          if (generation == taskGeneration) {
            task.run();
          }
        });
  }

  void cancel() {
    generation++;
  }
}
