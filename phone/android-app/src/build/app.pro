# R8 only removes unused code, so a stack trace needs no mapping, and reflection finds its names.
-dontobfuscate
-dontoptimize
-keepattributes SourceFile,LineNumberTable
-keepclassmembers enum * { public static **[] values(); }

# Only OkHttp's cookie handling needs the startup library.
-dontwarn androidx.**
