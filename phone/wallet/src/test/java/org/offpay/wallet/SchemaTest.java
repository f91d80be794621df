package org.offpay.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SchemaTest {
  @Test
  void prefixes_allTablesAndCells_areDistinct() throws IllegalAccessException {
    List<Integer> prefixes = new ArrayList<>();
    for (Field field : Schema.class.getDeclaredFields()) {
      Object value = Modifier.isPrivate(field.getModifiers()) ? null : field.get(null);
      if (value instanceof Cell<?> cell) {
        prefixes.add(cell.getPrefix());
      } else if (value instanceof WalletTable<?, ?> table) {
        prefixes.add(table.prefix());
      }
    }

    assertThat(prefixes).hasSizeGreaterThan(20).doesNotHaveDuplicates();
  }
}
