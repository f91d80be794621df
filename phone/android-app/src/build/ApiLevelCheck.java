import java.io.File;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.codehaus.mojo.animal_sniffer.Clazz;
import org.jf.dexlib2.DexFileFactory;
import org.jf.dexlib2.dexbacked.DexBackedDexFile;
import org.jf.dexlib2.iface.ClassDef;
import org.jf.dexlib2.iface.MultiDexContainer;
import org.jf.dexlib2.iface.reference.FieldReference;
import org.jf.dexlib2.iface.reference.MethodReference;

/**
 * Fails unless every class, method and field that an APK references is in the APK, in the public
 * API of its minimum Android version, or in a reviewed list. It reads the final DEX, so it covers
 * the libraries, after desugaring and without their unused code.
 */
final class ApiLevelCheck {
  private final Map<String, Clazz> classes = new HashMap<>();
  private final Set<String> missingReferences = new TreeSet<>();

  private ApiLevelCheck() {}

  /** {@code arguments} holds the APK, the Animal Sniffer signature, and the list. */
  public static void main(String[] arguments) throws Exception {
    ApiLevelCheck check = new ApiLevelCheck();
    check.readSignature(Path.of(arguments[1]));
    MultiDexContainer<? extends DexBackedDexFile> apk =
        DexFileFactory.loadDexContainer(new File(arguments[0]), null);
    List<DexBackedDexFile> dexFiles = new ArrayList<>();
    for (String name : apk.getDexEntryNames()) {
      dexFiles.add(apk.getEntry(name).getDexFile());
    }
    dexFiles.forEach(dex -> dex.getClasses().forEach(check::addClass));
    dexFiles.forEach(check::checkReferences);

    Set<String> guarded = new TreeSet<>(Files.readAllLines(Path.of(arguments[2])));
    guarded.removeIf(line -> line.isBlank() || line.startsWith("#"));
    List<String> errors = new ArrayList<>();
    check.missingReferences.stream()
        .filter(reference -> !guarded.remove(reference))
        .forEach(reference -> errors.add("not in the minimum API level: " + reference));
    guarded.forEach(line -> errors.add("unused line in " + arguments[2] + ": " + line));
    errors.forEach(System.err::println);
    System.exit(errors.isEmpty() ? 0 : 1);
  }

  private void readSignature(Path file) throws IOException, ClassNotFoundException {
    try (ObjectInputStream input =
        new ObjectInputStream(new GZIPInputStream(Files.newInputStream(file)))) {
      for (Clazz type; (type = (Clazz) input.readObject()) != null; ) {
        classes.put(type.getName(), type);
      }
    }
  }

  private void addClass(ClassDef type) {
    Set<String> members = new HashSet<>();
    type.getMethods().forEach(method -> members.add(formatMethod(method)));
    type.getFields().forEach(field -> members.add(formatField(field)));
    String name = getClassName(type.getType());
    String[] interfaces =
        type.getInterfaces().stream().map(ApiLevelCheck::getClassName).toArray(String[]::new);
    classes.put(name, new Clazz(name, members, getClassName(type.getSuperclass()), interfaces));
  }

  private void checkReferences(DexBackedDexFile dex) {
    for (String descriptor : dex.getTypeSection()) {
      String name = getClassName(descriptor.replace("[", ""));
      // The runtime reads the annotations in dalvik.annotation without their classes.
      if (!classes.containsKey(name) && !name.startsWith("dalvik/annotation/")) {
        missingReferences.add(name);
      }
    }
    dex.getMethodSection()
        .forEach(method -> checkMember(method.getDefiningClass(), formatMethod(method)));
    dex.getFieldSection()
        .forEach(field -> checkMember(field.getDefiningClass(), formatField(field)));
  }

  private void checkMember(String ownerDescriptor, String member) {
    String owner = getClassName(ownerDescriptor);
    if (classes.containsKey(owner) && !hasMember(owner, member)) {
      missingReferences.add(owner + "." + member);
    }
  }

  private boolean hasMember(String className, String member) {
    Clazz type = classes.get(className);
    return type != null
        && (type.getSignatures().contains(member)
            || (!member.startsWith("<init>") && hasMember(type.getSuperClass(), member))
            || Stream.of(type.getSuperInterfaces()).anyMatch(name -> hasMember(name, member)));
  }

  /** Arrays and primitives count as {@code Object}. */
  private static String getClassName(String descriptor) {
    return descriptor.startsWith("L")
        ? descriptor.substring(1, descriptor.length() - 1)
        : "java/lang/Object";
  }

  private static String formatMethod(MethodReference method) {
    return method.getName()
        + "("
        + String.join("", method.getParameterTypes())
        + ")"
        + method.getReturnType();
  }

  private static String formatField(FieldReference field) {
    return field.getName() + "#" + field.getType();
  }
}
