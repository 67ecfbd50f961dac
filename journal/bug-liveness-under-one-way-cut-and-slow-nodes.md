# A one-way cut beside slow nodes fails the liveness check

- **Status:** Open. The causes are not traced.
- **Found by:** `LivenessCheck`, in 2 of 30,000 seeds at cc83a2d3.
- **Symptom:** With seed 53116014, one partition is slow and the other does not hear one replica, and takeovers continue. With 53116609, a
  one-way cut divides the coordinators while the owner and a gateway are slow. A login does not complete, and there is no leader at the timeout.
- **Test:** `SimulationTest.shouldEndTakeoversWithASlowAndAPartlyCutOffPartition` and
  `SimulationTest.shouldTradeWithASlowOwnerAndAOneWayCutBetweenCoordinators` are expected to fail. They depend on their seeds' schedules, so
  an unrelated change can make them pass.
