package org.offpay.app.ui;

import android.content.Context;
import android.view.View;
import android.widget.LinearLayout;
import android.widget.TextView;
import java.text.DecimalFormatSymbols;
import java.util.ArrayList;
import java.util.List;
import org.offpay.api.Currency;
import org.offpay.app.R;

/** Takes an amount with large keys. Its decimal separator is unambiguous, unlike a keyboard's. */
public final class Keypad extends LinearLayout {
  private static final char POINT = '.';
  private static final char DELETE = '⌫';
  private static final int MAX_INTEGER_DIGIT_COUNT = 9;

  private final Currency currency;
  private final TextView display;
  private final char localPoint = DecimalFormatSymbols.getInstance().getDecimalSeparator();
  private String text = "";

  public Keypad(Context context, Currency currency) {
    super(context);
    this.currency = currency;
    setOrientation(VERTICAL);
    setLayoutDirection(LAYOUT_DIRECTION_LTR);
    Widgets widgets = new Widgets(context);
    display = widgets.createLine("", Widgets.AMOUNT_SIZE, R.color.text);
    widgets.addToColumn(this, display, 0, 1);
    for (String keys : List.of("123", "456", "789", POINT + "0" + DELETE)) {
      List<View> buttons = new ArrayList<>();
      keys.chars().forEach(key -> buttons.add(createKey(widgets, (char) key)));
      widgets.addToColumn(this, widgets.createRow(buttons), 6, 1);
    }
    updateDisplay();
  }

  /** Returns the amount in minor units, which is 0 before any key. */
  public long getAmount() {
    return currency.parseAmount("0" + text, POINT);
  }

  private View createKey(Widgets widgets, char key) {
    View button =
        widgets.createButton(
            String.valueOf(key == POINT ? localPoint : key), 28, false, () -> pressKey(key));
    if (key == DELETE) {
      button.setContentDescription(getContext().getString(R.string.delete_digit));
    }
    button.setVisibility(key == POINT && currency.minorUnitDigits() == 0 ? INVISIBLE : VISIBLE);
    return button;
  }

  private void pressKey(char key) {
    int pointIndex = text.indexOf(POINT);
    boolean isFull =
        pointIndex < 0
            ? text.length() >= MAX_INTEGER_DIGIT_COUNT
            : text.length() - pointIndex > currency.minorUnitDigits();
    if (key == DELETE) {
      text = text.substring(0, Math.max(0, text.length() - 1));
    } else if (key == POINT ? pointIndex < 0 : !isFull && !(key == '0' && text.isEmpty())) {
      text += key;
    }
    updateDisplay();
  }

  private void updateDisplay() {
    String number = text.isEmpty() || text.charAt(0) == POINT ? "0" + text : text;
    display.setText(number.replace(POINT, localPoint) + " " + currency.code());
  }
}
