package io.lodestar.modeltest.harness;

import java.text.DecimalFormatSymbols;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.TimeZone;

/** The default time zone and locale of a JVM. */
public record RegionalSettings(ZoneId zone, Locale locale) {
  /** They differ in daylight saving, letter case, decimal separator, digits and calendar. */
  private static final List<RegionalSettings> TESTED =
      List.of(
          parse("America/Los_Angeles", "en-US"),
          parse("Asia/Kathmandu", "ar-EG"),
          parse("Europe/Berlin", "de-DE"),
          parse("America/Sao_Paulo", "tr-TR"),
          parse("Pacific/Apia", "th-TH"));

  /** Cycles through the tested settings. */
  public static RegionalSettings getTested(long index) {
    return TESTED.get(Math.floorMod(index, TESTED.size()));
  }

  public static RegionalSettings getCurrent() {
    return new RegionalSettings(ZoneId.systemDefault(), Locale.getDefault());
  }

  public void applyToThisJvm() {
    TimeZone.setDefault(TimeZone.getTimeZone(zone));
    Locale.setDefault(locale);
  }

  public boolean hasAsciiDigits() {
    return DecimalFormatSymbols.getInstance(locale).getZeroDigit() == '0';
  }

  public RegionalSettings withAsciiDigits() {
    return new RegionalSettings(
        zone, new Locale.Builder().setLocale(locale).setUnicodeLocaleKeyword("nu", "latn").build());
  }

  public List<String> toJvmOptions() {
    return List.of(
        "-Duser.timezone=" + zone,
        "-Duser.language=" + locale.getLanguage(),
        "-Duser.country=" + locale.getCountry());
  }

  @Override
  public String toString() {
    return zone + " " + locale;
  }

  private static RegionalSettings parse(String zone, String languageTag) {
    return new RegionalSettings(ZoneId.of(zone), Locale.forLanguageTag(languageTag));
  }
}
