package org.offpay.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DisplayNamesTest {
  @ParameterizedTest
  @ValueSource(
      ints = {
        0x202E, 0x2066, 0x200F, 0x061C, 0x2028, 0x2029, 0x200B, 0x2063, 0xFEFF, 0xAD, 0x3164,
        0xE0041, 0x200D
      })
  void sanitize_invisibleCharacterInLatinName_removesWhatRegistrationRefuses(int codePoint) {
    String name = "Tea" + Character.toString(codePoint) + " stall";

    assertThat(DisplayNames.sanitize(name)).isEqualTo("Tea stall");
    assertThatThrownBy(() -> DisplayNames.requireVisible("name", name))
        .hasMessageEndingWith("U+%04X at index 3", codePoint);
  }

  @ParameterizedTest
  @CsvSource({"क्, 0x200D, ष", "کتاب, 0x200C, فروشی", "അവന്, 0x200D, ''", "👩, 0x200D, 🍳"})
  void sanitize_joinerThatIsPartOfTheSpelling_keepsOne(
      String prefix, int codePoint, String suffix) {
    String joiner = Character.toString(codePoint);
    String name = prefix + joiner + suffix;

    DisplayNames.requireVisible("name", name);
    assertThat(DisplayNames.sanitize(joiner + prefix + joiner + joiner + suffix)).isEqualTo(name);
  }
}
