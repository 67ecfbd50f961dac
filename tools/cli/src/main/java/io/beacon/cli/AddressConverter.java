package io.beacon.cli;

import io.beacon.runtime.Address;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses an option of the form HOST:PORT. */
final class AddressConverter implements ITypeConverter<Address> {
    private static final Pattern HOST_AND_PORT = Pattern.compile("([^:]+):([1-9][0-9]{0,4})");
    private static final int MAX_PORT = 65_535;

    @Override
    public Address convert(String text) {
        Matcher matcher = HOST_AND_PORT.matcher(text);
        if (!matcher.matches() || Integer.parseInt(matcher.group(2)) > MAX_PORT) {
            throw new TypeConversionException("expected HOST:PORT with a port from 1 to " + MAX_PORT + ": " + text);
        }
        return new Address(matcher.group(1), Integer.parseInt(matcher.group(2)));
    }
}
