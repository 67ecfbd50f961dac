package io.beacon.cluster;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLFactory;
import com.fasterxml.jackson.dataformat.yaml.YAMLGenerator;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.fasterxml.jackson.dataformat.yaml.YAMLParser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.RecordComponent;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.error.Mark;
import org.yaml.snakeyaml.error.MarkedYAMLException;

/**
 * The strict reader of configuration files. Keys are in snake_case and enum values in lower case. An unknown, repeated
 * or empty key and a value of the wrong type each throw a {@link ConfigurationException}.
 */
public final class YamlFiles {
    /** 10,000 pairs with every key take about a quarter of this. */
    private static final int MAX_CHARACTER_COUNT = 16 << 20;

    private static final String BYTE_ORDER_MARK = "\uFEFF";

    /** A no-break space where YAML expects white space: in the indentation, after an indicator, or at the end of a line. */
    private static final Pattern MISPLACED_NO_BREAK_SPACE =
            Pattern.compile("^(\\s*|[^#]*[:,-]\\s*)\u00A0|^[^#]*\u00A0\\s*(#|$)");

    private static final PropertyNamingStrategies.SnakeCaseStrategy SNAKE_CASE =
            new PropertyNamingStrategies.SnakeCaseStrategy();
    private static final YAMLMapper MAPPER = Json.enableStrictReading(YAMLMapper.builder(createFactory()))
            .propertyNamingStrategy(SNAKE_CASE)
            .enable(StreamWriteFeature.WRITE_BIGDECIMAL_AS_PLAIN)
            .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
            .enable(YAMLParser.Feature.PARSE_BOOLEAN_LIKE_WORDS_AS_STRINGS)
            .disable(YAMLGenerator.Feature.WRITE_DOC_START_MARKER)
            .build();

    private YamlFiles() {}

    private static YAMLFactory createFactory() {
        LoaderOptions options = new LoaderOptions();
        options.setCodePointLimit(MAX_CHARACTER_COUNT);
        return YAMLFactory.builder()
                .loaderOptions(options)
                .enable(YAMLParser.Feature.EMPTY_STRING_AS_NULL)
                .build();
    }

    public static <T> T readFile(Path file, Class<T> type) {
        return convertNode(readTree(file), type, file.toString());
    }

    /** Returns the file's top-level mapping. A file without one is an error, since it may have been truncated. */
    public static ObjectNode readTree(Path file) {
        try {
            return parseMapping(Files.readString(file), file.toString())
                    .orElseThrow(() -> new ConfigurationException(
                            file.toString(), "", "the file has no keys; write {} to use every default"));
        } catch (NoSuchFileException e) {
            throw new ConfigurationException(file.toString(), "", "the file does not exist");
        } catch (CharacterCodingException e) {
            throw new ConfigurationException(file.toString(), "", "the file is not UTF-8 text");
        } catch (IOException e) {
            throw new ConfigurationException(file.toString(), "", "cannot read the file: " + e);
        }
    }

    /** Returns the top-level mapping of text, which is empty for empty text. */
    public static ObjectNode parseTree(String text, String sourceName) {
        return parseMapping(text, sourceName).orElseGet(MAPPER::createObjectNode);
    }

    private static Optional<ObjectNode> parseMapping(String text, String sourceName) {
        if (text.length() > MAX_CHARACTER_COUNT) {
            throw new ConfigurationException(
                    sourceName,
                    "",
                    "the file is too long: characterCount=" + text.length() + ", maxCharacterCount="
                            + MAX_CHARACTER_COUNT);
        }
        JsonNode root;
        String content = text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
        rejectNoBreakSpaces(content, sourceName);
        try {
            rejectAmbiguousScalars(content);
            root = MAPPER.readTree(content);
        } catch (JsonProcessingException e) {
            if (e.getCause() instanceof MarkedYAMLException syntaxError) {
                throw describeSyntaxError(syntaxError, sourceName);
            }
            JsonLocation location = e.getLocation();
            String cause = DocumentErrors.describeParseError(e);
            throw new ConfigurationException(sourceName, location == null ? "" : "line " + location.getLineNr(), cause);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (root.isMissingNode() || root.isNull() || "".equals(root.textValue())) {
            return Optional.empty();
        }
        if (root instanceof ObjectNode mapping) {
            return Optional.of(mapping);
        }
        throw new ConfigurationException(sourceName, "", "expected a mapping at the top level");
    }

    public static <T> T convertNode(JsonNode node, Class<T> type, String sourceName) {
        return convertNode(node, type, sourceName, "");
    }

    /** key is the node's position in its file, for error messages. */
    public static <T> T convertNode(JsonNode node, Class<T> type, String sourceName, String key) {
        visitValues(node, key, (fullKey, value) -> rejectEmptyValue(value, sourceName, fullKey));
        try {
            return MAPPER.treeToValue(node, type);
        } catch (JsonProcessingException e) {
            throw DocumentErrors.describeConversionError(e, node, sourceName, key);
        }
    }

    /** Returns a copy of defaults with the values that overrides names, also in nested records. */
    public static <T extends Record> T applyOverrides(T defaults, JsonNode overrides, String sourceName, String key) {
        @SuppressWarnings("unchecked") // A record class is final.
        Class<T> type = (Class<T>) defaults.getClass();
        return convertNode(mergeValue(defaults, overrides), type, sourceName, key);
    }

    public static void writeFile(Path file, JsonNode content) throws IOException {
        Files.writeString(file, MAPPER.writeValueAsString(content));
    }

    /** YAML would make the character part of a key or a value, or report an error on another line. */
    private static void rejectNoBreakSpaces(String content, String sourceName) {
        List<String> lines = content.lines().toList();
        for (int index = 0; index < lines.size(); index++) {
            if (MISPLACED_NO_BREAK_SPACE.matcher(lines.get(index)).find()) {
                throw new ConfigurationException(
                        sourceName, "line " + (index + 1), "replace the no-break space (U+00A0) with a space");
            }
        }
    }

    /** Jackson would drop a tag, and read an alias as the anchor's name and an integer with a leading zero as octal. */
    private static void rejectAmbiguousScalars(String content) throws IOException {
        try (YAMLParser parser = MAPPER.getFactory().createParser(content)) {
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                if (parser.getTypeId() != null) {
                    throw new JsonParseException(parser, "tags are not supported; remove !" + parser.getTypeId());
                }
                if (parser.isCurrentAlias()) {
                    throw new JsonParseException(
                            parser, "aliases are not supported; repeat the value of *" + parser.getText());
                }
                if (token == JsonToken.VALUE_NUMBER_INT && parser.getText().matches("[-+]?0[0-9_]+")) {
                    throw new JsonParseException(
                            parser, "a leading zero would make " + parser.getText() + " octal; remove it");
                }
            }
        }
    }

    private static ConfigurationException describeSyntaxError(MarkedYAMLException error, String sourceName) {
        Mark mark = error.getContextMark() == null ? error.getProblemMark() : error.getContextMark();

        return new ConfigurationException(sourceName, "line " + (mark.getLine() + 1), error.getProblem());
    }

    private static JsonNode mergeValue(Object defaultValue, JsonNode override) {
        if (!(defaultValue instanceof Record) || !(override.isObject() || override.isMissingNode())) {
            return override.isMissingNode() ? MAPPER.valueToTree(defaultValue) : override;
        }
        ObjectNode merged = override instanceof ObjectNode mapping ? mapping.deepCopy() : MAPPER.createObjectNode();
        for (RecordComponent component : defaultValue.getClass().getRecordComponents()) {
            String name = SNAKE_CASE.translate(component.getName());
            try {
                Object componentValue = component.getAccessor().invoke(defaultValue);
                if (componentValue != null) {
                    merged.set(name, mergeValue(componentValue, override.path(name)));
                }
            } catch (ReflectiveOperationException e) {
                throw new IllegalStateException("cannot read a default value: component=" + component, e);
            }
        }
        return merged;
    }

    private static void rejectEmptyValue(JsonNode node, String sourceName, String key) {
        if (node.isNull()) {
            // In a flow mapping, "rate:1.5" is one key, and "rate: 1,000" is the key rate and the key 000.
            String hint = key.contains(":")
                    ? "; put a space after the colon"
                    : key.matches("[^=]*\\.[0-9]+") ? "; write numbers without commas" : "";
            throw new ConfigurationException(sourceName, key, "the key has no value" + hint);
        }
    }

    /** Calls visitor with the full key and the value of node and of each of its descendants. */
    static void visitValues(JsonNode node, String key, BiConsumer<String, JsonNode> visitor) {
        visitor.accept(key, node);
        node.properties()
                .forEach(entry -> visitValues(entry.getValue(), DocumentErrors.joinKeys(key, entry.getKey()), visitor));
        for (int index = 0; node.isArray() && index < node.size(); index++) {
            visitValues(node.get(index), key + "[" + index + "]", visitor);
        }
    }
}
