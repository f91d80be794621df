package org.offpay.localcluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CpuListTest {
  @Test
  void parse_overlappingRangesWithSpaces_countsEachCpuOnce() {
    assertThat(CpuList.parse(" 0-3, 2 - 5 ,9")).isEqualTo(new CpuList("0-3,2-5,9", 7));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a", "3-1", "1,,2", "-1", "1 2"})
  void parse_malformedList_isRefused(String text) {
    assertThatThrownBy(() -> CpuList.parse(text)).hasMessageContaining("'" + text + "'");
  }
}
