<configuration>
  <!-- SimulatedVenue captures this logger's events. -->
  <logger name="io.beacon.fix" level="INFO"/>
  <root level="OFF"/>
</configuration>
