package dev.hitless.lab.generate;

import java.util.List;

/**
 * A tenant that is written as a network file. Each bit of a shape is a thing that commits change.
 */
sealed interface FileTenant permits GroupTenant, PeeredTenant {
  int CHANGES = 3;

  String name();

  String file(int shape);

  /** Each change turns at least one of them from delivered to dropped, or back. */
  List<Route.Probe> probes();
}
