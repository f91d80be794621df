<resources>
  <!-- For sunlight, every text has a contrast of at least 7:1, and there is no dark theme. -->
  <color name="background">#FFFFFF</color>
  <color name="surface">#E9EEF3</color>
  <color name="text">#000000</color>
  <color name="primary">#12304F</color>
  <color name="success">#08602F</color>
  <color name="warning">#FFD54A</color>
  <color name="failure">#A3120E</color>

  <style name="AppTheme" parent="android:Theme.Material.Light.NoActionBar">
    <item name="android:windowBackground">@color/background</item>
    <item name="android:statusBarColor">@color/background</item>
    <item name="android:windowLightStatusBar">true</item>
    <item name="android:colorAccent">@color/primary</item>
    <item name="android:forceDarkAllowed">false</item>
  </style>
</resources>
