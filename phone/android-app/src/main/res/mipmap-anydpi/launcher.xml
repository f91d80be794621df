<adaptive-icon xmlns:android="http://schemas.android.com/apk/res/android">
  <background android:drawable="@color/primary"/>
  <foreground>
    <inset android:drawable="@drawable/logo" android:inset="30%"/>
  </foreground>
</adaptive-icon>
