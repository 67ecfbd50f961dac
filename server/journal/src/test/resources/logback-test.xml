<configuration>
  <!-- ReplacementTest captures this logger's events. -->
  <logger name="io.beacon.journal.ReadServer" level="ERROR"/>
  <root level="OFF"/>
</configuration>
