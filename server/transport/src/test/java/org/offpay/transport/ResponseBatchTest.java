package org.offpay.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResponseBatchTest {
  private final List<Runnable> eventLoopTasks = new ArrayList<>();
  private final Executor eventLoop = eventLoopTasks::add;
  private final List<Integer> responses = new ArrayList<>();

  @Test
  void collectResponses_nestedBatches_submitOneTaskInOrderAtTheEnd() {
    ResponseBatch.collectResponses(
        () -> {
          submitResponse(1);
          ResponseBatch.collectResponses(() -> submitResponse(2));
          assertThat(eventLoopTasks).isEmpty();
        });

    assertThat(eventLoopTasks).singleElement().satisfies(Runnable::run);
    assertThat(responses).containsExactly(1, 2);
  }

  @Test
  void groupTasks_tenTasksInABatch_runInOrderAsTwoTasksOfThePool() {
    List<Runnable> submitted = new ArrayList<>();
    List<Integer> executed = new ArrayList<>();
    Executor executor = ResponseBatch.groupTasks(submitted::add);

    ResponseBatch.collectResponses(
        () -> IntStream.range(0, 10).forEach(index -> executor.execute(() -> executed.add(index))));
    submitted.forEach(Runnable::run);

    assertThat(submitted).hasSize(2);
    assertThat(executed).hasSize(10).isSorted();
  }

  @Test
  void collectResponses_producerThrows_sendsEarlierAndLaterResponses() {
    Runnable producer =
        () -> {
          submitResponse(1);
          throw new IllegalStateException("failed");
        };

    assertThatThrownBy(() -> ResponseBatch.collectResponses(producer)).hasMessage("failed");
    submitResponse(2);

    eventLoopTasks.forEach(Runnable::run);
    assertThat(responses).containsExactly(1, 2);
  }

  private void submitResponse(int number) {
    ResponseBatch.submitResponse(eventLoop, () -> responses.add(number));
  }
}
