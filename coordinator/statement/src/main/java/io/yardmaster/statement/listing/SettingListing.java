package io.yardmaster.statement.listing;

import io.yardmaster.common.Setting;
import io.yardmaster.common.Settings;
import io.yardmaster.planner.context.CatalogRelation.VirtualTable;
import java.util.Comparator;

/** SHOW FRONTEND CONFIG. No setting holds a secret: they only name the files that do. */
final class SettingListing {
  private SettingListing() {}

  static VirtualTable listSettings(Settings settings) {
    return new Listing<Setting<?>>()
        .addText("Key", Setting::name)
        .addText("Value", settings::getText)
        .addText("Source", setting -> describeSource(setting, settings))
        .addText("IsMutable", Setting::isLive)
        .addText("Default", Setting::defaultText)
        .addText("Comment", Setting::description)
        .build(
            () ->
                settings.getOverrides().listSettings().stream()
                    .sorted(Comparator.comparing(Setting::name)));
  }

  private static String describeSource(Setting<?> setting, Settings settings) {
    if (settings.getOverrides().findText(setting).isPresent()) {
      return "ADMIN SET";
    }
    return settings.isConfigured(setting) ? "FILE" : "DEFAULT";
  }
}
