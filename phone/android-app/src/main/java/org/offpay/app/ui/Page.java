package org.offpay.app.ui;

import static android.view.ViewGroup.LayoutParams.MATCH_PARENT;
import static android.view.ViewGroup.LayoutParams.WRAP_CONTENT;

import android.content.Context;
import android.text.TextUtils;
import android.view.Gravity;
import android.view.View;
import android.widget.Button;
import android.widget.FrameLayout;
import android.widget.ImageView;
import android.widget.LinearLayout;
import android.widget.ScrollView;
import android.widget.TextView;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.offpay.app.R;

/**
 * One screen: a title bar, content that scrolls if it must, and buttons that are always visible.
 */
public final class Page {
  private static final int GAP = 6;
  private static final int BUTTON_TEXT_SIZE = 20;
  private static final int BUTTON_HEIGHT = 56;
  private static final int STATUS_TEXT_SIZE = 15;
  private static final int ICON_SIZE = 28;
  private static final int LARGE_ICON_SIZE = 64;
  private static final int LARGE_BUTTON_HEIGHT = 72;
  private static final int TITLE_AMOUNT_SIZE = 32;

  private final Widgets widgets;
  private final LinearLayout root;
  private final LinearLayout content;
  private final ScrollView scroller;
  private final TextView status;
  private final FrameLayout titleFrame;
  private final @Nullable Runnable backAction;
  private @Nullable Runnable refreshAction;
  private boolean staysLit;

  /** A button. */
  public record Action(int labelId, Runnable task) {}

  /** Without a {@code backAction}, going back leaves the app. */
  public Page(Context context, CharSequence title, @Nullable Runnable backAction) {
    this.backAction = backAction;
    widgets = new Widgets(context);
    root = widgets.createGroup(LinearLayout.VERTICAL);
    root.setPadding(widgets.toPixels(10), 0, widgets.toPixels(10), widgets.toPixels(8));
    status = widgets.createText("", STATUS_TEXT_SIZE, R.color.text);
    titleFrame = new FrameLayout(context);
    widgets.addToColumn(root, createTitleBar(title), 0, 0);
    content = widgets.createGroup(LinearLayout.VERTICAL);
    scroller = new ScrollView(context);
    scroller.setFillViewport(true);
    scroller.setScrollbarFadingEnabled(false);
    scroller.addView(content);
    root.addView(scroller, new LinearLayout.LayoutParams(MATCH_PARENT, 0, 1));
  }

  public View getView() {
    return root;
  }

  public Optional<Runnable> findBackAction() {
    return Optional.ofNullable(backAction);
  }

  /** {@code action} shows the page again after the wallet has changed. */
  public Page setRefreshAction(Runnable action) {
    refreshAction = action;
    return this;
  }

  public Optional<Runnable> findRefreshAction() {
    return Optional.ofNullable(refreshAction);
  }

  /** Returns whether another phone scans it, so that it needs a bright screen that stays on. */
  public boolean staysLit() {
    return staysLit;
  }

  public void setStatus(CharSequence text) {
    status.setText(text);
  }

  public void copyScrollPosition(Page earlier) {
    int position = earlier.scroller.getScrollY();
    scroller.post(() -> scroller.setScrollY(position));
  }

  /** Starts the content at the top, as a list does, instead of centering it. */
  public Page alignTop() {
    content.setGravity(Gravity.TOP);
    return this;
  }

  /** Replaces the title with {@code amount}, which leaves the whole height to a QR code. */
  public Page setTitleAmount(String amount) {
    titleFrame.removeAllViews();
    titleFrame.addView(widgets.createLine(amount, TITLE_AMOUNT_SIZE, R.color.text));
    return this;
  }

  public Page addText(CharSequence text) {
    return addView(widgets.createText(text, Widgets.TEXT_SIZE, R.color.text), 0);
  }

  public Page addHeading(CharSequence text) {
    return addView(widgets.createText(text, Widgets.HEADING_SIZE, R.color.text), 0);
  }

  public Page addAmount(CharSequence text) {
    widgets.addToColumn(content, widgets.createLine(text, Widgets.AMOUNT_SIZE, R.color.text), 0, 0);
    return this;
  }

  /** Adds a colored result. {@code amount} and {@code text} may be empty. */
  public Page addOutcome(Severity severity, CharSequence label, String amount, String text) {
    LinearLayout heading = widgets.createGroup(LinearLayout.HORIZONTAL);
    LinearLayout card = widgets.createCard(LinearLayout.VERTICAL, severity.backgroundColorId);
    if (severity == Severity.SUCCESS) {
      int iconPixels = widgets.toPixels(LARGE_ICON_SIZE);
      card.addView(
          widgets.createIcon(severity.iconId, severity.textColorId), iconPixels, iconPixels);
    } else {
      addIcon(heading, severity);
    }
    heading.addView(widgets.createText(label, Widgets.HEADING_SIZE, severity.textColorId));
    card.setAccessibilityLiveRegion(View.ACCESSIBILITY_LIVE_REGION_POLITE);
    widgets.addToColumn(card, heading, 0, 0);
    if (!amount.isEmpty()) {
      widgets.addToColumn(
          card, widgets.createLine(amount, Widgets.AMOUNT_SIZE, severity.textColorId), 0, 0);
    }
    if (!text.isEmpty()) {
      widgets.addToColumn(
          card, widgets.createText(text, Widgets.TEXT_SIZE, severity.textColorId), 2, 0);
    }
    return addView(card, 1);
  }

  /** Adds a short colored message, which opens {@code action} if there is one. */
  public Page addNotice(Severity severity, CharSequence text, @Nullable Runnable action) {
    LinearLayout card = widgets.createCard(LinearLayout.HORIZONTAL, severity.backgroundColorId);
    addIcon(card, severity);
    card.addView(
        createStartText(text, severity.textColorId),
        new LinearLayout.LayoutParams(0, WRAP_CONTENT, 1));
    if (action != null) {
      widgets.setAction(card, card.getBackground(), action);
    }
    return addView(card, 0);
  }

  /** Adds a large amount under its label, which opens {@code action}. */
  public Page addFigure(CharSequence label, String amount, Runnable action) {
    LinearLayout card = widgets.createCard(LinearLayout.VERTICAL, R.color.surface);
    widgets.addToColumn(card, widgets.createText(label, Widgets.TEXT_SIZE, R.color.text), 0, 0);
    widgets.addToColumn(card, widgets.createLine(amount, Widgets.AMOUNT_SIZE, R.color.text), 0, 0);
    widgets.setAction(card, card.getBackground(), action);
    return addView(card, 1);
  }

  /** Adds an entry of a list, with {@code value} at its end. */
  public Page addEntry(CharSequence text, String value, Runnable action) {
    LinearLayout card = widgets.createCard(LinearLayout.HORIZONTAL, R.color.surface);
    card.addView(
        createStartText(text, R.color.text), new LinearLayout.LayoutParams(0, WRAP_CONTENT, 1));
    card.addView(widgets.createText(value, BUTTON_TEXT_SIZE, R.color.text));
    widgets.setAction(card, card.getBackground(), action);
    return addView(card, 0);
  }

  /** Adds the QR codes of {@code texts}, which take turns, in all the spare height. */
  public Page addQrCodes(List<String> texts, String hint) {
    staysLit = true;
    widgets.addToColumn(content, new QrCodeView(widgets.context(), texts), 0, 20);
    widgets.addToColumn(content, widgets.createText(hint, Widgets.TEXT_SIZE, R.color.text), 0, 0);
    return this;
  }

  public Page addView(View view, int weight) {
    widgets.addToColumn(content, view, GAP, weight);
    return this;
  }

  /** Adds small buttons side by side, below the content. */
  public Page addButtons(Action... actions) {
    List<Button> buttons = new ArrayList<>();
    for (Action action : actions) {
      buttons.add(
          widgets.createButton(
              widgets.context().getString(action.labelId()),
              Widgets.TEXT_SIZE,
              false,
              action.task()));
    }
    // With a large font they scroll, so that a QR code keeps its size.
    widgets.addToColumn(staysLit ? content : root, widgets.createRow(buttons), GAP, 0);
    return this;
  }

  /** Adds large buttons side by side. */
  public Page addMainButtons(Action... actions) {
    List<Button> buttons = new ArrayList<>();
    for (Action action : actions) {
      Button button =
          widgets.createButton(
              widgets.context().getString(action.labelId()),
              TITLE_AMOUNT_SIZE,
              true,
              action.task());
      button.setMinHeight(widgets.toPixels(LARGE_BUTTON_HEIGHT));
      buttons.add(button);
    }
    widgets.addToColumn(root, widgets.createRow(buttons), GAP, 0);
    return this;
  }

  public Page addMainButton(int labelId, Runnable action) {
    return addMainButton(widgets.context().getString(labelId), action);
  }

  public Page addMainButton(CharSequence label, Runnable action) {
    Button button = widgets.createButton(label, BUTTON_TEXT_SIZE, true, action);
    button.setMinHeight(widgets.toPixels(BUTTON_HEIGHT));
    widgets.addToColumn(root, button, GAP, 0);
    return this;
  }

  private View createTitleBar(CharSequence title) {
    LinearLayout bar = widgets.createGroup(LinearLayout.HORIZONTAL);
    int barHeight = widgets.toPixels(Widgets.MIN_TOUCH_SIZE);
    bar.setMinimumHeight(barHeight);
    if (backAction != null) {
      ImageView back = widgets.createIcon(R.drawable.back, R.color.text);
      back.setScaleType(ImageView.ScaleType.CENTER);
      back.setContentDescription(widgets.context().getString(R.string.back));
      widgets.setAction(back, widgets.createShape(R.color.background), backAction);
      bar.addView(back, barHeight, barHeight);
    }
    TextView heading = widgets.createText(title, BUTTON_TEXT_SIZE, R.color.text);
    heading.setGravity(Gravity.START);
    heading.setSingleLine();
    heading.setEllipsize(TextUtils.TruncateAt.END);
    titleFrame.addView(heading);
    bar.addView(titleFrame, new LinearLayout.LayoutParams(0, WRAP_CONTENT, 1));
    bar.addView(status);
    return bar;
  }

  private TextView createStartText(CharSequence text, int colorId) {
    TextView view = widgets.createText(text, Widgets.TEXT_SIZE, colorId);
    view.setGravity(Gravity.START);
    return view;
  }

  private void addIcon(LinearLayout row, Severity severity) {
    LinearLayout.LayoutParams layout =
        new LinearLayout.LayoutParams(widgets.toPixels(ICON_SIZE), widgets.toPixels(ICON_SIZE));
    layout.setMarginEnd(widgets.toPixels(10));
    row.addView(widgets.createIcon(severity.iconId, severity.textColorId), layout);
  }
}
