package org.offpay.app.ui;

import static android.view.ViewGroup.LayoutParams.MATCH_PARENT;
import static android.view.ViewGroup.LayoutParams.WRAP_CONTENT;

import android.content.Context;
import android.content.res.ColorStateList;
import android.graphics.Typeface;
import android.graphics.drawable.Drawable;
import android.graphics.drawable.GradientDrawable;
import android.graphics.drawable.RippleDrawable;
import android.util.TypedValue;
import android.view.Gravity;
import android.view.View;
import android.widget.Button;
import android.widget.ImageView;
import android.widget.LinearLayout;
import android.widget.TextView;
import java.util.List;
import org.offpay.app.R;

/** Creates views in the app's one style. Text sizes are in sp, and other lengths in dp. */
record Widgets(Context context) {
  static final int TEXT_SIZE = 17;
  static final int HEADING_SIZE = 24;
  static final int AMOUNT_SIZE = 44;
  static final int MIN_TOUCH_SIZE = 48;

  private static final int MIN_SHRUNK_SIZE = 12;
  private static final int CORNER_RADIUS = 14;
  private static final int RIPPLE_COLOR = 0x60808080;

  int toPixels(int length) {
    return Math.round(length * context.getResources().getDisplayMetrics().density);
  }

  TextView createText(CharSequence text, int size, int colorId) {
    return styleText(new TextView(context), text, size, colorId);
  }

  /** Returns one line that shrinks to its width, so that an amount is never cut or wrapped. */
  TextView createLine(CharSequence text, int size, int colorId) {
    TextView line = createText(text, size, colorId);
    line.setMaxLines(1);
    line.setIncludeFontPadding(false);
    line.setMinHeight(Math.round(line.getTextSize() * 1.25f));
    line.setAutoSizeTextTypeUniformWithConfiguration(
        MIN_SHRUNK_SIZE, size, 1, TypedValue.COMPLEX_UNIT_SP);
    return line;
  }

  Button createButton(CharSequence label, int size, boolean isFilled, Runnable action) {
    Button button =
        styleText(
            new Button(context), label, size, isFilled ? R.color.background : R.color.primary);
    button.setTypeface(Typeface.DEFAULT_BOLD);
    button.setAllCaps(false);
    button.setStateListAnimator(null);
    button.setMinHeight(toPixels(MIN_TOUCH_SIZE));
    button.setMinimumHeight(toPixels(MIN_TOUCH_SIZE));
    button.setMinWidth(0);
    button.setMinimumWidth(0);
    GradientDrawable shape = createShape(isFilled ? R.color.primary : R.color.background);
    shape.setStroke(toPixels(2), context.getColor(R.color.primary));
    setAction(button, shape, action);
    button.setPadding(toPixels(6), toPixels(2), toPixels(6), toPixels(2));
    // Another app's overlay must not trick the user into a tap.
    button.setFilterTouchesWhenObscured(true);
    return button;
  }

  ImageView createIcon(int drawableId, int colorId) {
    ImageView icon = new ImageView(context);
    icon.setImageResource(drawableId);
    icon.setColorFilter(context.getColor(colorId));
    return icon;
  }

  LinearLayout createGroup(int orientation) {
    LinearLayout group = new LinearLayout(context);
    group.setOrientation(orientation);
    group.setGravity(Gravity.CENTER);
    group.setBaselineAligned(false);
    return group;
  }

  LinearLayout createCard(int orientation, int colorId) {
    LinearLayout card = createGroup(orientation);
    card.setBackground(createShape(colorId));
    card.setPadding(toPixels(12), toPixels(8), toPixels(12), toPixels(8));
    card.setMinimumHeight(toPixels(MIN_TOUCH_SIZE));
    return card;
  }

  void setAction(View view, Drawable background, Runnable action) {
    view.setBackground(new RippleDrawable(ColorStateList.valueOf(RIPPLE_COLOR), background, null));
    view.setOnClickListener(sameView -> action.run());
  }

  /** Appends {@code child} at full width. A positive {@code weight} gives it spare height. */
  void addToColumn(LinearLayout column, View child, int topMargin, int weight) {
    LinearLayout.LayoutParams layout =
        new LinearLayout.LayoutParams(MATCH_PARENT, WRAP_CONTENT, weight);
    layout.topMargin = toPixels(topMargin);
    column.addView(child, layout);
  }

  /** Returns {@code children} side by side, with equal widths. */
  LinearLayout createRow(List<? extends View> children) {
    LinearLayout row = createGroup(LinearLayout.HORIZONTAL);
    for (View child : children) {
      LinearLayout.LayoutParams layout = new LinearLayout.LayoutParams(0, MATCH_PARENT, 1);
      layout.setMarginStart(row.getChildCount() == 0 ? 0 : toPixels(6));
      row.addView(child, layout);
    }
    return row;
  }

  GradientDrawable createShape(int colorId) {
    GradientDrawable shape = new GradientDrawable();
    shape.setColor(context.getColor(colorId));
    shape.setCornerRadius(toPixels(CORNER_RADIUS));
    return shape;
  }

  private <T extends TextView> T styleText(T view, CharSequence text, int size, int colorId) {
    view.setText(text);
    view.setTextSize(size);
    view.setTextColor(context.getColor(colorId));
    view.setTypeface(size > TEXT_SIZE ? Typeface.DEFAULT_BOLD : Typeface.DEFAULT);
    view.setGravity(Gravity.CENTER);
    return view;
  }
}
