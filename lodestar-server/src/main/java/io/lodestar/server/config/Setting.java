package io.lodestar.server.config;

import java.util.function.Function;

/**
 * A named, typed setting.
 *
 * @param defaultText the default as the configuration reference shows it
 * @param defaultValue computes the default, which may depend on the machine and on other settings
 * @param secret whether the value is omitted from logs and error messages
 */
public record Setting<T>(
    String name,
    SettingType<T> type,
    String defaultText,
    Function<ServerConfig, T> defaultValue,
    String description,
    boolean secret) {}
