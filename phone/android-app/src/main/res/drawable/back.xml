<vector xmlns:android="http://schemas.android.com/apk/res/android" android:autoMirrored="true"
    android:width="24dp" android:height="24dp" android:viewportWidth="24" android:viewportHeight="24">
  <path android:strokeColor="#FFFFFF" android:strokeWidth="2.5" android:strokeLineCap="round" android:strokeLineJoin="round"
      android:pathData="M15,5 L8,12 L15,19"/>
</vector>
