"""An import-linter contract that forbids cycles among modules, including imports under TYPE_CHECKING.

The built-in acyclic_siblings compares whole subpackages, so it also forbids two that use different parts of each other.
"""

import graphlib

from importlinter import Contract, ContractCheck, output


class AcyclicModulesContract(Contract):
    def check(self, graph, verbose):
        imports = {module: graph.find_modules_directly_imported_by(module) for module in graph.modules}
        try:
            graphlib.TopologicalSorter(imports).prepare()
        except graphlib.CycleError as error:
            return ContractCheck(kept=False, metadata={"cycle": error.args[1]})
        return ContractCheck(kept=True)

    def render_broken_contract(self, check):
        output.print_error(" -> ".join(reversed(check.metadata["cycle"])))
